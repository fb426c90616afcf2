package simulation

import (
	"fmt"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// controllerSigner signs the grants.
const controllerSigner nameSigner = "controller"

// nameSigner is an agent.Signer whose signature is its name, so that a schedule spends no time on cryptography.
type nameSigner string

// GetName implements agent.Signer.
func (s nameSigner) GetName() string { return string(s) }

// SignMessage implements agent.Signer.
func (s nameSigner) SignMessage(payload []byte) (*pb.SignedMessage, error) {
	return &pb.SignedMessage{Payload: payload, Signature: []byte(s)}, nil
}

// VerifyControllerMessage implements agent.Signer.
func (nameSigner) VerifyControllerMessage(message *pb.SignedMessage) error {
	return verifySigner(message, controllerSigner.GetName())
}

func verifySigner(message *pb.SignedMessage, expectedName string) error {
	if name := string(message.GetSignature()); name != expectedName {
		return fmt.Errorf("the signer is %q, expected %q", name, expectedName)
	}
	return nil
}
