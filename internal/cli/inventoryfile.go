package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	"github.com/curiocloud/hoptrace/internal/util/atomicfile"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Replace the entries of a source from a CSV or JSON Lines file; - reads standard input",
		Args:  cobra.ExactArgs(1),
	}
	options := addImportFlags(command, "the `name` of the source of each entry that has no import_source (default: the source without a name)")
	return withInventory(command, func(s *session, service inventoryService, arguments []string) error {
		file, err := s.openInput(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		reader := inventory.NewReader(file)
		return s.importInventory(service, options, func() (*pb.InventoryEntries, error) {
			entries, err := reader.ReadBatch()
			if err != nil && !errors.Is(err, io.EOF) {
				return nil, markInvalid(fmt.Errorf("%s: %w; nothing was imported", arguments[0], err))
			}
			if notice := reader.FormatNotice(); err != nil && notice != "" {
				s.printNotice("%s", notice)
			}
			return entries, err
		})
	})
}

type importOptions struct {
	source                  string
	isDryRun, allowsRemoval bool
	// replacedSource is as in pb.ImportInventoryRequest.
	replacedSource *string
}

func addImportFlags(command *cobra.Command, sourceUsage string) *importOptions {
	options := &importOptions{}
	command.Flags().StringVar(&options.source, "source", "", sourceUsage)
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "check the entries and count what would change, without importing them")
	command.Flags().BoolVar(&options.allowsRemoval, "allow-removal", false, "import even if that removes more than 10% of the source's switches, networks or NICs, and more than one or the last, or replaces an entry of another source")
	return options
}

func newRemoveSourceCommand() *cobra.Command {
	command := &cobra.Command{Use: "source SOURCE", Short: "Remove all entries of a source; \"\" is the source without a name", Args: cobra.ExactArgs(1)}
	options := &importOptions{allowsRemoval: true}
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "count the entries, without removing them")
	return withInventory(command, func(s *session, service inventoryService, arguments []string) error {
		options.replacedSource = &arguments[0]
		return s.importInventory(service, options, readBatches(nil))
	})
}

// readBatches returns the readBatch of importInventory for batches. It begins with an empty one, because an import has at least one message.
func readBatches(batches []*pb.InventoryEntries) func() (*pb.InventoryEntries, error) {
	batches = append([]*pb.InventoryEntries{{}}, batches...)
	return func() (batch *pb.InventoryEntries, err error) {
		if len(batches) == 0 {
			return nil, io.EOF
		}
		batch, batches = batches[0], batches[1:]
		return batch, nil
	}
}

// importInventory imports the results of readBatch up to io.EOF, and prints what has changed.
func (s *session) importInventory(service inventoryService, options *importOptions, readBatch func() (*pb.InventoryEntries, error)) error {
	// Closing the stream commits the import. Cancelling its context discards it.
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	stream := service.ImportInventory(ctx)
	for entries, err := readBatch(); !errors.Is(err, io.EOF); entries, err = readBatch() {
		if err != nil {
			return err
		}
		inventory.SetDefaultSource(entries, options.source)
		request := &pb.ImportInventoryRequest{Entries: entries, AllowRemoval: options.allowsRemoval}
		if options.isDryRun {
			request = &pb.ImportInventoryRequest{DryRunEntries: entries}
		}
		request.ReplacedSource = options.replacedSource
		if err := stream.Send(request); errors.Is(err, io.EOF) {
			break // The controller has ended the stream, and CloseAndReceive returns its error.
		} else if err != nil {
			return err
		}
	}
	response, err := stream.CloseAndReceive()
	if err != nil {
		return err
	}
	if err := s.printConfirmation(formatImport(response.Msg, options.isDryRun), response.Msg); err != nil {
		return err
	}
	if removal := response.Msg.GetLargeRemoval(); options.isDryRun && !options.allowsRemoval && removal != "" {
		return fmt.Errorf("the import would be refused without --allow-removal, because it removes %s", removal)
	}
	return nil
}

func formatImport(response *pb.ImportInventoryResponse, isDryRun bool) string {
	text := fmt.Sprintf("Imported %s, %s, %s and %s.", explain.FormatCount(response.GetSwitchCount(), "switch"),
		explain.FormatCount(response.GetNetworkCount(), "network"), explain.FormatCount(response.GetVmCount(), "VM"), explain.FormatCount(response.GetNicCount(), "NIC"))
	if isDryRun {
		text = strings.Replace(text, "Imported", "Dry run: would import", 1)
	}
	for index, change := range []*pb.InventoryChange{response.GetSwitches(), response.GetNetworks(), response.GetNics()} {
		if change.GetAddedCount()+change.GetChangedCount()+change.GetRemovedCount() > 0 {
			text += fmt.Sprintf(" %s: %d added, %d changed, %d removed.", []string{"Switches", "Networks", "NICs"}[index],
				change.GetAddedCount(), change.GetChangedCount(), change.GetRemovedCount())
		}
	}
	return text
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write the whole inventory to FILE or standard output, as CSV or, with -o json or a .jsonl name, as JSON Lines",
		Args:  cobra.MaximumNArgs(1),
	}
	return withInventory(command, func(s *session, service inventoryService, arguments []string) error {
		path := append(arguments, "-")[0]
		newWriter := inventory.NewCSVWriter
		if s.format == formatJSON || slices.Contains([]string{".json", ".jsonl", ".ndjson"}, strings.ToLower(filepath.Ext(path))) {
			newWriter = inventory.NewJSONWriter
		}
		export := func(output io.Writer) error { return exportInventory(s.ctx, service, newWriter(output)) }
		if path == "-" {
			return export(s.output)
		}
		return atomicfile.WriteStream(path, 0o600, export)
	})
}

func exportInventory(ctx context.Context, service inventoryService, writer *inventory.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := service.ExportInventory(ctx, connect.NewRequest(&pb.ExportInventoryRequest{}))
	if err != nil {
		return err
	}
	for stream.Receive() {
		if err := writer.WriteEntries(stream.Msg().GetEntries()); err != nil {
			return err
		}
	}
	if err := stream.Err(); err != nil {
		return err
	}
	return writer.Flush()
}
