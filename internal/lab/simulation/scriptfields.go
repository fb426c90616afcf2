package simulation

import (
	"encoding"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
)

// field is a value that a script line can set. Its key is its JSON name, after that of a nested struct and a dot.
type field struct {
	key   string
	value reflect.Value
}

// fieldList is the fields of one script line. Fields with the same key have the same value.
type fieldList []field

// listFields returns the fields of the struct that target points to, apart from those with excludedKeys. Pointers to
// structs and lists of structs have lines of their own.
func listFields[Struct any](target *Struct, excludedKeys ...string) fieldList {
	return appendFields(nil, "", reflect.ValueOf(target).Elem(), excludedKeys)
}

func appendFields(fields fieldList, prefix string, parent reflect.Value, excludedKeys []string) fieldList {
	for declared, value := range parent.Fields() {
		name, _, _ := strings.Cut(declared.Tag.Get("json"), ",")
		_, isText := reflect.PointerTo(value.Type()).MethodByName("UnmarshalText")
		switch kind := value.Kind(); {
		case declared.Anonymous:
			fields = appendFields(fields, prefix, value, excludedKeys)
		case name == "" || name == "-" || slices.Contains(excludedKeys, prefix+name):
		case kind == reflect.Pointer || (kind == reflect.Slice && value.Type().Elem().Kind() >= reflect.Pointer && value.Type().Elem().Kind() != reflect.String):
		case kind == reflect.Struct && !isText:
			fields = appendFields(fields, prefix+name+".", value, excludedKeys)
		default:
			fields = append(fields, field{prefix + name, value})
		}
	}
	return fields
}

// format returns a word for each field that differs from its counterpart in defaults.
func (l fieldList) format(defaults fieldList) []string {
	var words []string
	for index, f := range l {
		word := f.key + "=" + formatValue(f.value)
		if f.value.Kind() == reflect.Bool && f.value.Bool() {
			word = f.key
		}
		if formatValue(f.value) != formatValue(defaults[index].value) && !slices.Contains(words, word) {
			words = append(words, word)
		}
	}
	return words
}

// parse sets a field from each word, which is KEY=VALUE, or KEY for a flag.
func (l fieldList) parse(words []string) error {
	var givenKeys []string
	for _, word := range words {
		key, text, hasValue := strings.Cut(word, "=")
		if !slices.ContainsFunc(l, func(f field) bool { return f.key == key }) {
			return fmt.Errorf("unknown key %q, expected one of %s", key, strings.Join(l.listKeys(), ", "))
		}
		if slices.Contains(givenKeys, key) {
			return fmt.Errorf("%s is given twice", key)
		}
		givenKeys = append(givenKeys, key)
		for _, f := range l {
			if f.key != key {
				continue
			}
			if !hasValue && f.value.Kind() == reflect.Bool {
				text = "true"
			}
			if err := parseValue(f.value, text); err != nil {
				return fmt.Errorf("%s is %q: %w", key, text, err)
			}
		}
	}
	return nil
}

func (l fieldList) listKeys() []string {
	var keys []string
	for _, f := range l {
		keys = append(keys, f.key)
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

func formatValue(value reflect.Value) string {
	switch typed := value.Interface().(type) {
	case time.Duration, ledger.Time:
		return strings.Replace(time.Duration(value.Int()).String(), "µ", "u", 1)
	case protoreflect.Enum:
		return fmt.Sprint(typed)
	case encoding.TextMarshaler:
		text, _ := typed.MarshalText() // The addresses and prefixes of a schedule always have a text.
		return string(text)
	}
	switch {
	case value.Kind() == reflect.Slice:
		elements := make([]string, value.Len())
		for index := range elements {
			elements[index] = formatValue(value.Index(index))
		}
		return strings.Join(elements, ",")
	case value.CanUint():
		return strconv.FormatUint(value.Uint(), 10)
	}
	return fmt.Sprint(value.Interface())
}

func parseValue(value reflect.Value, text string) error {
	switch typed := value.Addr().Interface().(type) {
	case *time.Duration, *ledger.Time:
		duration, err := time.ParseDuration(text)
		if err != nil || duration < 0 || duration > maxDuration {
			return fmt.Errorf("expected a duration such as 1.5s, from 0 to %s", maxDuration)
		}
		value.SetInt(int64(duration))
		return nil
	case protoreflect.Enum:
		found := typed.Descriptor().Values().ByName(protoreflect.Name(text))
		if found == nil {
			return fmt.Errorf("expected a value of %s", typed.Descriptor().Name())
		}
		value.SetInt(int64(found.Number()))
		return nil
	case encoding.TextUnmarshaler:
		return typed.UnmarshalText([]byte(text))
	}
	switch {
	case value.Kind() == reflect.Slice:
		elements := strings.Split(text, ",")
		value.Set(reflect.MakeSlice(value.Type(), len(elements), len(elements)))
		for index, element := range elements {
			if err := parseValue(value.Index(index), element); err != nil {
				return err
			}
		}
		return nil
	case value.Kind() == reflect.String:
		if text == "" || strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsPrint(r) }) {
			return fmt.Errorf("expected at least one character, all printable")
		}
		value.SetString(text)
		return nil
	}
	return parseNumber(value, text)
}

func parseNumber(value reflect.Value, text string) error {
	switch {
	case value.CanInt():
		number, err := strconv.ParseInt(text, 10, value.Type().Bits())
		value.SetInt(number)
		return err
	case value.CanUint():
		number, err := strconv.ParseUint(text, 10, value.Type().Bits())
		value.SetUint(number)
		return err
	case value.CanFloat():
		number, err := strconv.ParseFloat(text, 64)
		value.SetFloat(number)
		return err
	}
	flag, err := strconv.ParseBool(text)
	value.SetBool(flag)
	return err
}
