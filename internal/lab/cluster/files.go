package cluster

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/security/pki"
	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
)

// The entries of a cluster's directory.
const (
	authorityDirectory   = "authority"
	certificateDirectory = "certificates"
	dataDirectory        = "data"
	tokenHashFile        = "token-hashes"
	tokenFile            = "token"
	callerTokenPrefix    = "caller-token-"
	layoutFile           = "layout.json"
)

// LogDirectory is the entry of a cluster's directory that holds the output of each node.
const LogDirectory = "logs"

// ProductCommand is the hidden subcommand of the lab's binary that is the hoptrace command line.
const ProductCommand = "hoptrace"

// writeCredentials writes the authority, the nodes' certificates and the tokens of an administrator and of callers to directory.
func writeCredentials(directory string, layout *Layout, callers []scenario.Caller) error {
	authority, err := pki.NewAuthority(0)
	if err != nil {
		return err
	}
	if err := authority.WriteDirectory(filepath.Join(directory, authorityDirectory)); err != nil {
		return err
	}
	for _, node := range layout.Nodes {
		request := pki.Request{Identity: pki.Identity{Role: pki.RoleCollector, Name: node.Name}}
		switch node.Role {
		case SwitchProcess:
			continue // It issues its own certificates.
		case Controller:
			request.Role, request.Hosts = pki.RoleController, []string{node.Host.String()}
		}
		credentials, err := authority.Issue(request)
		if err != nil {
			return err
		}
		if err := credentials.WriteDirectory(filepath.Join(directory, certificateDirectory, node.Name)); err != nil {
			return err
		}
	}
	for _, caller := range callers {
		class, err := auth.ParseClass(caller.Class)
		if err != nil {
			return err
		}
		if err := writeToken(directory, callerTokenPrefix+caller.Name, auth.Identity{Name: caller.Name, Role: auth.RoleTracer, Class: class}); err != nil {
			return err
		}
	}
	return writeToken(directory, tokenFile, auth.Identity{Name: "lab", Role: auth.RoleAdmin})
}

func writeToken(directory, fileName string, identity auth.Identity) error {
	token, err := auth.CreateToken(filepath.Join(directory, tokenHashFile), identity)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, fileName), []byte(token+"\n"), 0o600)
}

func readToken(directory, fileName string) (string, error) {
	token, err := os.ReadFile(filepath.Join(directory, fileName))
	return strings.TrimSpace(string(token)), err
}

// ReadCallerToken returns the token of the scenario's caller with name.
func (c *Cluster) ReadCallerToken(name string) (string, error) {
	return readToken(c.directory, callerTokenPrefix+name)
}

// commandLines builds the arguments of the nodes, without the program.
type commandLines struct {
	layout   *Layout
	settings *scenario.Cluster
	// directory holds the credentials, and dataDirectory a directory for each node.
	directory, dataDirectory string
	// usesProxies advertises the addresses of the proxies, which tell the nodes apart by their source addresses.
	usesProxies bool
	// bucket has an empty URL if the archive is on the controllers.
	bucket objects.BucketConfig
}

func (c commandLines) getAdvertisedAddress(node NodeAddress, portOffset uint16) string {
	if c.usesProxies {
		portOffset += proxyPortOffset
	}
	return node.getAddress(portOffset)
}

func (c commandLines) buildArguments(node NodeAddress) []string {
	nodeData := filepath.Join(c.dataDirectory, node.Name)
	if node.Role == SwitchProcess {
		return []string{
			"switch", "--name", node.Name, "--control-address", node.ServiceAddress(),
			"--authority-directory", filepath.Join(c.directory, authorityDirectory), "--output-directory", nodeData,
		}
	}
	arguments := []string{
		string(node.Role), "--name", node.Name, "--metrics-address", node.getAddress(metricsPort),
		"--certificate-directory", filepath.Join(c.directory, certificateDirectory, node.Name),
	}
	if c.usesProxies {
		arguments = append(arguments, "--source-address", node.Host.String())
	}
	var members, storeEndpoints []string
	for _, controller := range c.layout.ListNodes(Controller) {
		members = append(members, controller.Name+"="+c.getAdvertisedAddress(controller, peerPort))
		storeEndpoints = append(storeEndpoints, c.getAdvertisedAddress(controller, storePort))
	}
	if node.Role == Collector {
		arguments = append(arguments, "--store-endpoints", strings.Join(storeEndpoints, ","),
			"--listen-address", node.ServiceAddress(), "--advertise-address", c.getAdvertisedAddress(node, servicePort))
		return append(arguments, c.settings.CollectorArguments...)
	}
	arguments = append(arguments,
		"--data-directory", nodeData, "--token-file", filepath.Join(c.directory, tokenHashFile),
		"--api-address", node.ServiceAddress(), "--store-address", node.getAddress(storePort),
		"--store-advertise-address", c.getAdvertisedAddress(node, storePort),
		"--peer-address", c.getAdvertisedAddress(node, peerPort), "--peer-listen-address", node.getAddress(peerPort),
		"--initial-cluster", strings.Join(members, ","),
		"--transit-bound", c.settings.TransitBound.String(), "--attachment-period", c.settings.AttachmentPeriod.String())
	if c.settings.Retention != 0 {
		arguments = append(arguments, "--retention", c.settings.Retention.String())
	}
	if c.bucket.URL != "" {
		arguments = append(arguments, "--archive-url", c.bucket.URL, "--archive-credentials-file", c.bucket.CredentialsFile, "--archive-region", c.bucket.Region)
	}
	return append(arguments, c.settings.ControllerArguments...)
}
