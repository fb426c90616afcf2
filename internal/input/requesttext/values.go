package requesttext

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// zeroFractionPattern leaves out 1.000, whose point may separate thousands.
var zeroFractionPattern = regexp.MustCompile(`^(\d+)[.,]00?$`)

// thousandsPattern matches a number whose point may be a decimal point or a thousands separator.
var thousandsPattern = regexp.MustCompile(`^[1-9]\d{0,2}\.\d{3}$`)

// DirectionsByName holds the values of the field direction.
var DirectionsByName = map[string]pb.Directions{"both": pb.Directions_both_directions, "forward": pb.Directions_forward_only}

var booleansByName = map[string]bool{"true": true, "yes": true, "y": true, "1": true, "false": false, "no": false, "n": false, "0": false}

// removeZeroFraction returns 10 for 10.0, as a spreadsheet or a data frame may write an integer, if f may have one.
func (f Field) removeZeroFraction(text string) string {
	match := zeroFractionPattern.FindStringSubmatch(text)
	if match != nil && (f.mayBeInteger || f.GetKind() == KindBoolean || f.GetKind() == KindCount) {
		return match[1]
	}
	return text
}

// parseValue sets the target of f in request, unless text is empty.
func (f Field) parseValue(text string, request *pb.TraceRequest) error {
	if text == "" {
		return nil
	}
	folded, isValid, expectation := strings.ToLower(text), true, ""
	switch target := f.findTarget(request).(type) {
	case *string:
		*target = text
	case *bool:
		*target, isValid = booleansByName[folded]
		expectation = "true or false"
	case *pb.Directions:
		*target, isValid = DirectionsByName[folded]
		expectation = "both or forward"
	case *uint32:
		count, err := strconv.ParseUint(folded, 10, 32)
		*target, isValid = uint32(count), err == nil && count > 0
		expectation = "a whole number above 0, without a thousands separator"
	case *float64:
		number, err := strconv.ParseFloat(folded, 64)
		*target, isValid = number, err == nil && number > 0 && !math.IsInf(number, 0) && !thousandsPattern.MatchString(folded)
		expectation = "a number above 0, with a decimal point and no thousands separator; for 1.000 write 1 or 1000"
	case **durationpb.Duration:
		duration, err := ParseDuration("duration", folded)
		*target, isValid = durationpb.New(duration), err == nil && duration > 0
		expectation = "a duration such as " + f.example
	}
	if !isValid {
		return fmt.Errorf("%s is %.60q, expected %s", f.Name, text, expectation)
	}
	return nil
}

// formatValue returns the target of f in request, or "" if it is unset.
func (f Field) formatValue(request *pb.TraceRequest) string {
	switch target := f.findTarget(request).(type) {
	case *string:
		return *target
	case *bool:
		return formatUnlessZero(*target)
	case *uint32:
		return formatUnlessZero(*target)
	case *float64:
		return formatUnlessZero(*target)
	case **durationpb.Duration:
		return formatUnlessZero((*target).AsDuration())
	case *pb.Directions:
		for name, directions := range DirectionsByName {
			if directions == *target {
				return name
			}
		}
	}
	return ""
}

func formatUnlessZero[T comparable](value T) string {
	var zero T
	if value == zero {
		return ""
	}
	return fmt.Sprint(value)
}
