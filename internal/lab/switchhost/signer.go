package switchhost

import (
	"github.com/curiocloud/hoptrace/internal/security/pki"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// lazySigner is an agent.Signer that issues the switch's certificate at its first use, so that an idle switch needs none.
type lazySigner struct {
	switchID        string
	loadCredentials func() (*pki.Credentials, error)
}

// GetName implements agent.Signer.
func (s lazySigner) GetName() string { return s.switchID }

// SignMessage implements agent.Signer.
func (s lazySigner) SignMessage(payload []byte) (*pb.SignedMessage, error) {
	credentials, err := s.loadCredentials()
	if err != nil {
		return nil, err
	}
	return credentials.SignMessage(payload)
}

// VerifyControllerMessage implements agent.Signer.
func (s lazySigner) VerifyControllerMessage(message *pb.SignedMessage) error {
	credentials, err := s.loadCredentials()
	if err != nil {
		return err
	}
	return credentials.VerifyControllerMessage(message)
}
