// Package enumname gives the values of protobuf enums the names that operators see.
package enumname

import (
	"strings"
	"unicode"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// Enum is a value of a generated enum.
type Enum interface {
	protoreflect.Enum
	String() string
}

// Format removes the prefix that repeats the name of value's type, so RESOURCE_ORDERED_STEP becomes "ordered step".
func Format(value Enum) string {
	name := value.String()
	for _, letter := range value.Descriptor().Name() {
		if unicode.IsUpper(letter) {
			name = name[strings.IndexByte(name, '_')+1:]
		}
	}
	return strings.ToLower(strings.ReplaceAll(name, "_", " "))
}
