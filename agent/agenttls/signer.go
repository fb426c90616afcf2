package agenttls

import pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"

// GetName implements agent.Signer.
func (s *Server) GetName() string { return s.credentials.GetName() }

// SignMessage implements agent.Signer.
func (s *Server) SignMessage(payload []byte) (*pb.SignedMessage, error) {
	return s.credentials.SignMessage(payload)
}

// VerifyControllerMessage implements agent.Signer.
func (s *Server) VerifyControllerMessage(message *pb.SignedMessage) error {
	return s.credentials.VerifyControllerMessage(message)
}
