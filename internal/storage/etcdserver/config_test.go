package etcdserver

import (
	"testing"

	"github.com/curiocloud/hoptrace/internal/security/pki"
)

func TestAdvertisedClientAddressIsDialable(t *testing.T) {
	authority, err := pki.NewAuthority(0)
	if err != nil {
		t.Fatal(err)
	}
	credentials, err := authority.Issue(pki.Request{Identity: pki.Identity{Role: pki.RoleController, Name: "c1"}, Hosts: []string{"c1.example.net"}})
	if err != nil {
		t.Fatal(err)
	}
	config := Config{Credentials: credentials, InitialCluster: map[string]string{"c1": "c1.example.net:7380"}}
	for _, test := range []struct{ listen, advertised, expected string }{
		{":7379", "", "c1.example.net:7379"},
		{"[::]:7379", "", "c1.example.net:7379"},
		{"192.0.2.1:7379", "", "192.0.2.1:7379"},
		{"192.0.2.1:7379", "192.0.2.2:1", "192.0.2.2:1"},
	} {
		config.ClientAddress, config.AdvertisedClientAddress = test.listen, test.advertised
		if actual := config.getAdvertisedClientAddress(); actual != test.expected || config.validate() != nil {
			t.Errorf("%+v: address = %q, error = %v", test, actual, config.validate())
		}
	}
	if config.AdvertisedClientAddress = "0.0.0.0:7379"; config.validate() == nil {
		t.Error("a wildcard was accepted as the advertised address")
	}
}
