package daemon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/controller/admin"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newBackupCommand() *cobra.Command {
	return bindAdminClient(&cobra.Command{
		Use: "backup FILE", Short: "Save the traces, verdicts and inventory to a file", Args: cobra.ExactArgs(1),
	}, requiresReadableStore, saveBackup)
}

func newRestoreCommand() *cobra.Command {
	return bindAdminClient(&cobra.Command{
		Use: "restore FILE", Short: "Load a backup into a new, empty cluster", Args: cobra.ExactArgs(1),
	}, requiresQuorum, restoreBackup)
}

// saveBackup replaces the file only by a complete backup that succeeds it. Any other gets a new file, because the earlier
// backup may have the only copy of what it lacks.
func saveBackup(command *cobra.Command, service adminClient, arguments []string) error {
	path, err := atomicfile.ResolveFile(arguments[0])
	if err != nil {
		return err
	}
	stream, err := service.Backup(command.Context(), connect.NewRequest(&pb.BackupRequest{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	byteCount, suffix := 0, ""
	var refusal error
	err = atomicfile.WriteStreamWithSuffix(path, 0o600, func(file io.Writer) (string, error) {
		var prefix []byte
		for stream.Receive() {
			chunk := stream.Msg().GetChunk()
			if byteCount += len(chunk); len(prefix) < archive.BackupPrefixBytes {
				prefix = append(prefix, chunk...)
			}
			if _, err := file.Write(chunk); err != nil {
				return "", err
			}
		}
		timestamp := time.Now().UTC().Format("20060102T150405.000000Z")
		if refusal = stream.Err(); connect.CodeOf(refusal) == connect.CodeDataLoss {
			suffix = ".incomplete-" + timestamp
		} else if refusal != nil {
			return "", refusal
		} else if refusal = prepareReplacement(path, prefix, path+".old-"+timestamp, command.ErrOrStderr()); refusal != nil {
			suffix = ".new-" + timestamp
		}
		return suffix, nil
	})
	if err != nil {
		return err
	}
	if refusal != nil {
		return fmt.Errorf("saved %d bytes to %s and did not write %s: %w", byteCount, path+suffix, arguments[0], refusal)
	}
	fmt.Fprintf(command.OutOrStdout(), "Saved %d bytes to %s.\n", byteCount, arguments[0])
	return nil
}

// prepareReplacement returns nil if the backup that starts with prefix may replace the file at path. If a file of an earlier
// release may have further data, it first links that to keptPath, and says so on notices.
func prepareReplacement(path string, prefix []byte, keptPath string, notices io.Writer) error {
	existing, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer existing.Close()
	if err := archive.CheckBackupSuccession(existing, bytes.NewReader(prefix)); !errors.Is(err, archive.ErrSuccessionUnknown) {
		return err
	}
	if err := os.Link(path, keptPath); err != nil {
		return fmt.Errorf("%w; move it away: %w", archive.ErrSuccessionUnknown, err)
	}
	fmt.Fprintf(notices, "Kept the backup of an earlier release as %s. Delete it unless the cluster has been rolled back since it was taken.\n", keptPath)
	return atomicfile.SyncDirectory(filepath.Dir(path))
}

func restoreBackup(command *cobra.Command, service adminClient, arguments []string) error {
	file, err := os.Open(arguments[0])
	if err != nil {
		return err
	}
	defer file.Close()
	stream := service.Restore(command.Context())
	_, copyError := io.Copy(admin.ChunkWriter(func(chunk []byte) error { return stream.Send(&pb.RestoreRequest{Chunk: chunk}) }), file)
	// Send returns io.EOF if the controller has ended the call; CloseAndReceive then has the reason.
	if errors.Is(copyError, io.EOF) {
		copyError = nil
	}
	response, err := stream.CloseAndReceive()
	if err != nil || copyError != nil {
		return errors.Join(copyError, err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Restored %s.\n", arguments[0])
	if count := response.Msg.GetRecoveredTraceCount(); count > 0 {
		fmt.Fprintf(command.OutOrStdout(), "Surviving segments of the archive had %d more finished traces, which were restored too.\n", count)
	}
	for _, warning := range response.Msg.GetWarnings() {
		fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
	}
	return nil
}
