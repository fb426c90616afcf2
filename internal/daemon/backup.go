package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/admin"
	"github.com/curiocloud/hoptrace/internal/atomicfile"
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

// saveBackup replaces the file only by a complete backup. An incomplete one gets a new file, because any earlier backup
// may have the only copy of what it lacks.
func saveBackup(command *cobra.Command, service adminClient, arguments []string) error {
	stream, err := service.Backup(command.Context(), connect.NewRequest(&pb.BackupRequest{}))
	if err != nil {
		return err
	}
	defer stream.Close()
	byteCount, suffix := 0, ""
	err = atomicfile.WriteStreamWithSuffix(arguments[0], 0o600, func(file io.Writer) (string, error) {
		for stream.Receive() {
			byteCount += len(stream.Msg().GetChunk())
			if _, err := file.Write(stream.Msg().GetChunk()); err != nil {
				return "", err
			}
		}
		if connect.CodeOf(stream.Err()) != connect.CodeDataLoss {
			return "", stream.Err()
		}
		suffix = ".incomplete-" + time.Now().UTC().Format("20060102T150405.000000Z")
		return suffix, nil
	})
	if err != nil {
		return err
	}
	if suffix != "" {
		return fmt.Errorf("saved %d bytes to %s and did not write %s: %w", byteCount, arguments[0]+suffix, arguments[0], stream.Err())
	}
	fmt.Fprintf(command.OutOrStdout(), "Saved %d bytes to %s.\n", byteCount, arguments[0])
	return nil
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
