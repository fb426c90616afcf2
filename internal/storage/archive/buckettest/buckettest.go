// Package buckettest runs an S3-compatible server for tests and the lab.
package buckettest

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/curiocloud/hoptrace/internal/storage/archive/objects"
	"github.com/curiocloud/hoptrace/internal/util/contexttime"
)

const (
	bucketName   = "hoptrace"
	prefix       = "archive"
	region       = "us-east-1"
	startTimeout = time.Minute
)

// Server is a MinIO process on a loopback address, with one empty bucket.
type Server struct {
	Config  objects.BucketConfig
	Process *os.Process
	exited  chan struct{}
	client  *minio.Client
}

// Start keeps the server's files in directory. Its error wraps exec.ErrNotFound if the program minio is not installed.
func Start(ctx context.Context, directory string) (*Server, error) {
	address, err := findFreeAddress()
	if err != nil {
		return nil, err
	}
	user, password := "hoptrace", rand.Text()
	config := objects.BucketConfig{URL: "http://" + address + "/" + bucketName + "/" + prefix, Region: region, CredentialsFile: filepath.Join(directory, "bucket-credentials")}
	if err := os.WriteFile(config.CredentialsFile, fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", user, password), 0o600); err != nil {
		return nil, err
	}
	command := exec.Command("minio", "server", "--quiet", "--address", address, filepath.Join(directory, "bucket"))
	command.Env = []string{"HOME=" + directory, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var output bytes.Buffer
	command.Stdout, command.Stderr = &output, &output
	started, exited := make(chan error), make(chan struct{})
	go func() {
		defer close(exited)
		runtime.LockOSThread() // The signal is sent when the thread that started the process ends.
		err := command.Start()
		if started <- err; err == nil {
			_ = command.Wait() // Stop kills the process.
		}
	}()
	if err := <-started; err != nil {
		return nil, fmt.Errorf("start an S3-compatible server; install MinIO, such as conda-forge's minio-server: %w", err)
	}
	server := &Server{Config: config, Process: command.Process, exited: exited}
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(user, password, ""), Region: region, MaxRetries: 1})
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for client != nil && contexttime.Sleep(ctx, 100*time.Millisecond) {
		if err = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}); err == nil {
			server.client = client
			return server, nil
		}
	}
	server.Stop()
	return nil, fmt.Errorf("create a bucket at %s: %w; the server printed %q", address, err, output.String())
}

// findFreeAddress avoids 127.0.0.1, where any outgoing connection can take the port before the server binds it.
func findFreeAddress() (string, error) {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+mathrand.IntN(254), mathrand.IntN(256), 1+mathrand.IntN(254)))
	if err != nil {
		return "", err
	}
	return listener.Addr().String(), listener.Close()
}

// EnableVersioning makes the bucket keep deleted and overwritten objects.
func (s *Server) EnableVersioning(ctx context.Context) error {
	return s.client.EnableVersioning(ctx, bucketName)
}

// HideObject deletes the object with name under the URL's prefix without a version ID.
func (s *Server) HideObject(ctx context.Context, name string) error {
	return s.client.RemoveObject(ctx, bucketName, prefix+"/"+name, minio.RemoveObjectOptions{})
}

// ListVersions returns the name of each version and delete marker under the URL's prefix, sorted.
func (s *Server) ListVersions(ctx context.Context) (names []string, err error) {
	for version := range s.client.ListObjectsIter(ctx, bucketName, minio.ListObjectsOptions{Prefix: prefix + "/", WithVersions: true}) {
		if version.Err != nil {
			return nil, version.Err
		}
		names = append(names, strings.TrimPrefix(version.Key, prefix+"/"))
	}
	slices.Sort(names)
	return names, nil
}

// Stop kills the server and waits for it.
func (s *Server) Stop() {
	_ = s.Process.Kill() // It fails only if the process has ended already.
	<-s.exited
}
