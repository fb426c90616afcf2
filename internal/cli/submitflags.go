package cli

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/curiocloud/hoptrace/internal/input/flowtext"
	"github.com/curiocloud/hoptrace/internal/input/requesttext"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// submitOptions are the flags that trace, rerun and batch share.
type submitOptions struct {
	set *pflag.FlagSet
	// fieldValues has a pointer to the value of the flag of each requesttext.Field, by the field's name.
	fieldValues     map[string]any
	isBatch, noWait bool
	idempotencyKey  string
	isKeyGenerated  bool
}

func addSubmitFlags(command *cobra.Command) *submitOptions {
	set := command.Flags()
	set.SortFlags = false
	options := &submitOptions{set: set, fieldValues: map[string]any{}}
	for _, field := range requesttext.Fields {
		if field.FlagUsage != "" {
			options.fieldValues[field.Name] = addFieldFlag(command, field)
		}
	}
	set.BoolVar(&options.isBatch, "as-batch", false, "yield to interactive traces under overload, as every trace of a batch token does")
	set.StringVar(&options.idempotencyKey, "idempotency-key", "", "repeating the command with this `key` returns the same trace")
	set.BoolVar(&options.noWait, "no-wait", false, "return once the trace is acknowledged")
	return options
}

// addFieldFlag returns a pointer to the flag's value.
func addFieldFlag(command *cobra.Command, field requesttext.Field) any {
	set, name, usage := command.Flags(), field.GetFlagName(), field.FlagUsage
	switch field.GetKind() {
	case requesttext.KindBoolean:
		return set.Bool(name, false, usage)
	case requesttext.KindCount:
		return set.Uint32(name, 0, usage)
	case requesttext.KindNumber:
		return set.Float64(name, 0, usage)
	case requesttext.KindDuration:
		return set.Duration(name, 0, usage)
	case requesttext.KindDirection:
		return addChoiceFlag(command, name, "", usage, "", "both", "forward")
	default:
		return set.String(name, "", usage)
	}
}

// getFilterTexts returns the values of --tcp-flags and --packet-size.
func (o *submitOptions) getFilterTexts() (tcpFlags, packetSize string) {
	return *o.fieldValues["tcp_flags"].(*string), *o.fieldValues["packet_size"].(*string)
}

// apply overrides the fields of request whose flags were given.
func (o *submitOptions) apply(request *pb.TraceRequest) (err error) {
	wasProbe := request.GetProbe()
	for _, field := range requesttext.Fields {
		value, hasFlag := o.fieldValues[field.Name]
		if !hasFlag || field.GetTarget == nil || !o.set.Changed(field.GetFlagName()) {
			continue
		}
		if !copyFlagValue(field.GetTarget(request), value) {
			return markInvalid(fmt.Errorf("--%s is %s, expected more than 0", field.GetFlagName(), o.set.Lookup(field.GetFlagName()).Value))
		}
	}
	if request.GetProbe() != wasProbe && !o.set.Changed("direction") {
		request.Directions = pb.Directions_directions_unspecified
	}
	request.IsBatch = request.GetIsBatch() || o.isBatch
	tcpFlags, packetSize := o.getFilterTexts()
	if request.Filter, err = flowtext.OverrideFilter(request.GetFilter(), tcpFlags, packetSize); err != nil {
		return markInvalid(err)
	}
	return nil
}

// copyFlagValue copies a result of addFieldFlag to the target of the same field, unless it is an empty text. It returns false for
// a number that is not positive: the API reads 0 as "use the default", which a caller who typed 0 did not ask for.
func copyFlagValue(target, value any) (isValid bool) {
	switch value := value.(type) {
	case *string:
		*target.(*string) = cmp.Or(*value, *target.(*string))
	case *bool:
		*target.(*bool) = *value
	case *choice:
		*target.(*pb.Directions) = requesttext.DirectionsByName[value.value]
	case *uint32:
		*target.(*uint32) = *value
		return *value > 0
	case *float64:
		*target.(*float64) = *value
		return *value > 0
	case *time.Duration:
		*target.(**durationpb.Duration) = durationpb.New(*value)
		return *value > 0
	}
	return true
}
