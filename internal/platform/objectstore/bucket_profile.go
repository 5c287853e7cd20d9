package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"gopkg.in/ini.v1"
)

// profile is the settings of an AWS profile. The library reads only its keys, its process and its SSO settings.
type profile struct {
	name     string
	settings map[string]string
}

// readProfile returns no settings for an absent profile. Those of the credentials file override those of the config file.
func readProfile(name string) (profile, error) {
	result := profile{name, map[string]string{}}
	for _, source := range []struct {
		variable, defaultFile string
		sections              []string
	}{{"AWS_CONFIG_FILE", "config", []string{name, "profile " + name}}, {"AWS_SHARED_CREDENTIALS_FILE", "credentials", []string{name}}} {
		path := os.Getenv(source.variable)
		if home, err := os.UserHomeDir(); path == "" && err == nil {
			path = filepath.Join(home, ".aws", source.defaultFile)
		}
		data, err := os.ReadFile(path)
		if os.Getenv(source.variable) == "" && err != nil || errors.Is(err, fs.ErrNotExist) { // A service may have no access to its home.
			continue
		} else if err != nil {
			return result, fmt.Errorf("%s: %w", source.variable, err)
		}
		file, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SkipUnrecognizableLines: true}, data)
		if err != nil { // The error may quote a secret.
			return result, fmt.Errorf("%s is no valid INI file", path)
		}
		for _, section := range source.sections {
			maps.Copy(result.settings, file.Section(section).KeysHash())
		}
	}
	return result, nil
}

func (p profile) getRegion() string {
	return cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), p.settings["region"])
}

// roleOptions is what the roles of all profiles in a chain share.
type roleOptions struct {
	client *http.Client
	region string
	// machineRole is nil if the environment rules that out.
	machineRole credentials.Provider
}

func (o roleOptions) getSTSEndpoint() string {
	endpoint := credentials.DefaultSTSRoleEndpoint
	if strings.HasPrefix(o.region, "cn-") {
		endpoint = "https://sts." + o.region + ".amazonaws.com.cn"
	} else if o.region != "" {
		endpoint = "https://sts." + o.region + ".amazonaws.com"
	}
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"), endpoint)
}

// newRoleProvider requires a role_arn. visited names the profiles whose source p is.
func (p profile) newRoleProvider(options roleOptions, visited []string) (credentials.Provider, error) {
	roleARN := p.settings["role_arn"]
	if path := p.settings["web_identity_token_file"]; path != "" {
		return &credentials.STSWebIdentity{
			Client: options.client, STSEndpoint: options.getSTSEndpoint(), RoleARN: roleARN,
			GetWebIDTokenExpiry: func() (*credentials.WebIdentityToken, error) {
				token, err := os.ReadFile(path)
				return &credentials.WebIdentityToken{Token: string(token)}, err
			},
		}, nil
	}
	durationSeconds, err := strconv.Atoi(cmp.Or(p.settings["duration_seconds"], "0"))
	if err != nil {
		return nil, fmt.Errorf("profile %s: duration_seconds: %w", p.name, err)
	} else if p.settings["mfa_serial"] != "" {
		return nil, fmt.Errorf("profile %s has an mfa_serial, for which no code can be entered", p.name)
	}
	source, err := p.newSourceProvider(options, visited)
	return &assumedRole{source: source, STSAssumeRole: credentials.STSAssumeRole{
		Client: options.client, STSEndpoint: options.getSTSEndpoint(),
		Options: credentials.STSAssumeRoleOptions{
			Location: cmp.Or(options.region, "us-east-1"), RoleARN: roleARN, DurationSeconds: durationSeconds,
			RoleSessionName: cmp.Or(p.settings["role_session_name"], "splitkv"), ExternalID: p.settings["external_id"],
		},
	}}, err
}

func (p profile) newSourceProvider(options roleOptions, visited []string) (credentials.Provider, error) {
	name, kind := p.settings["source_profile"], p.settings["credential_source"]
	switch {
	case name != "" && slices.Contains(visited, name):
		return nil, fmt.Errorf("the source_profile of profile %s forms a cycle", p.name)
	case name != "":
		source, err := readProfile(name)
		if err != nil || name == p.name || source.settings["role_arn"] == "" || source.settings["aws_access_key_id"] != "" {
			return &credentials.FileAWSCredentials{Profile: name}, err
		}
		return source.newRoleProvider(options, append(visited, p.name))
	case kind == "Environment":
		return &credentials.EnvAWS{}, nil
	case kind != "Ec2InstanceMetadata" && kind != "EcsContainer":
		return nil, fmt.Errorf("profile %s has a role_arn, and needs a source_profile, a web_identity_token_file, "+
			"or a credential_source of Environment, Ec2InstanceMetadata or EcsContainer", p.name)
	case options.machineRole == nil:
		return nil, fmt.Errorf("the credential_source of profile %s is %s, but AWS_EC2_METADATA_DISABLED is true", p.name, kind)
	}
	return options.machineRole, nil
}

// assumedRole renews the credentials of its source too, which the library takes as constants.
type assumedRole struct {
	credentials.STSAssumeRole
	source credentials.Provider
}

func (r *assumedRole) Retrieve() (credentials.Value, error) { return r.RetrieveWithCredContext(nil) }

func (r *assumedRole) RetrieveWithCredContext(credContext *credentials.CredContext) (credentials.Value, error) {
	source, err := r.source.RetrieveWithCredContext(credContext)
	if err != nil || source.AccessKeyID == "" {
		return credentials.Value{}, fmt.Errorf("get the source credentials for %s: %w", r.Options.RoleARN, cmp.Or(err, errors.New("there are no keys")))
	}
	r.Options.AccessKey, r.Options.SecretKey, r.Options.SessionToken = source.AccessKeyID, source.SecretAccessKey, source.SessionToken
	return r.STSAssumeRole.RetrieveWithCredContext(credContext)
}
