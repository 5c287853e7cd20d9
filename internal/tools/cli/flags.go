package cli

import (
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentPrefix = "SPLITKV_"

// isUnder reports whether command is one of paths, or a subcommand of one.
func isUnder(command *cobra.Command, paths ...string) bool {
	return slices.ContainsFunc(paths, func(path string) bool {
		return strings.HasPrefix(command.CommandPath()+" ", command.Root().Name()+" "+path+" ")
	})
}

// isSetting reports whether flag configures the connection, the output or a node.
// Any other flag says what one command does, which a forgotten variable must not change.
func isSetting(command *cobra.Command, flag *pflag.Flag) bool {
	if flag.Hidden || flag.Annotations[cobra.FlagSetByCobraAnnotation] != nil {
		return false
	}
	return flag == command.Root().PersistentFlags().Lookup(flag.Name) || flag.Name == "certs-dir" || flag.Name == "cluster-id" ||
		isUnder(command, "node start", "cluster start")
}

// applyEnvironment fills the command's unset settings from SPLITKV_* variables.
// It warns about a variable that names another of its flags, or no flag of any command.
func applyEnvironment(command *cobra.Command) error {
	for _, variable := range os.Environ() {
		name, value, _ := strings.Cut(variable, "=")
		suffix, ok := strings.CutPrefix(name, environmentPrefix)
		if !ok {
			continue
		}
		flagName := strings.ToLower(strings.ReplaceAll(suffix, "_", "-"))
		flag := command.Flags().Lookup(flagName)
		switch {
		case flag == nil && !hasFlag(command.Root(), flagName):
			fmt.Fprintf(command.ErrOrStderr(), "Warning: %s matches no flag and is ignored\n", name)
		case flag == nil || flag.Changed:
		case !isSetting(command, flag):
			fmt.Fprintf(command.ErrOrStderr(),
				"Warning: %s is ignored, because variables set only connection, output and node settings; use --%s\n", name, flagName)
		default:
			if err := command.Flags().Set(flagName, value); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

func hasFlag(root *cobra.Command, name string) bool {
	found := false
	walkCommands(root, func(command *cobra.Command) { found = found || command.Flag(name) != nil })
	return found
}

// warnAboutConnectionFlags names the connection flags that were given to a command that connects to no cluster.
func warnAboutConnectionFlags(command *cobra.Command) {
	if !isUnder(command, "node start", "cluster start", "cert", "demo") {
		return
	}
	command.InheritedFlags().VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && flag.Name != "output" && flag == command.Root().PersistentFlags().Lookup(flag.Name) {
			fmt.Fprintf(command.ErrOrStderr(), "Warning: --%s is for commands that connect to a cluster; %q ignores it\n",
				flag.Name, command.CommandPath())
		}
	})
}

// makeFlagsStrict wraps each of the command's own flags in a strictValue.
func makeFlagsStrict(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		_, isList := flag.Value.(pflag.SliceValue)
		// Wrapper scripts override settings and benchmark parameters by repeating them.
		mayRepeat := isList || isSetting(command, flag) || isUnder(command, "bench")
		// pflag hides a default by the value's concrete type, or else if it is "", "0" or "false".
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = ""
		}
		flag.Value = &strictValue{Value: flag.Value, mayRepeat: mayRepeat}
	})
}

// strictValue corrects the cases in which pflag changes or drops input: it reads
// 010 as 8, keeps only the first line of a list, and only the last of a repeated flag.
type strictValue struct {
	pflag.Value
	mayRepeat bool
	given     *string
}

func (v *strictValue) Set(text string) error {
	if v.given != nil && *v.given != text && !v.mayRepeat {
		return fmt.Errorf("the flag takes one value, and already has %.100q", *v.given)
	}
	v.given = new(text)
	switch typeName := v.Type(); {
	case strings.HasPrefix(strings.TrimPrefix(typeName, "u"), "int") && !strings.HasSuffix(typeName, "Slice"):
		number, ok := new(big.Int).SetString(text, 10)
		if !ok {
			return errors.New("expected a decimal integer")
		}
		text = number.String()
	case typeName == "stringSlice" && strings.ContainsAny(text, "\r\n"):
		return errors.New("expected items separated by commas, on one line")
	}
	return v.Value.Set(text)
}
