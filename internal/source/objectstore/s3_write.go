package objectstore

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

const (
	// uploadPartBytes limits an object of unknown size to 10,000 parts, 320 GiB.
	uploadPartBytes = 32 << 20
	// An object of up to maxSingleUploadBytes takes one request, so a crash leaves no parts behind.
	// Its checksum is a header, so it is held in memory unless its reader can seek.
	maxSingleUploadBytes = 256 << 20
	abortTimeout         = time.Minute
)

func (s *s3Store) Put(ctx context.Context, name string, content io.Reader, size int64) error {
	_, _ = s.sendHeadRequest(ctx, name) // It finds the bucket's region, because content cannot be sent twice.
	options := minio.PutObjectOptions{
		PartSize: uploadPartBytes, DisableMultipart: size >= 0 && size <= maxSingleUploadBytes, SendContentMd5: !s.streamsUploads,
	}
	if _, err := s.loadClients().writer.Client.PutObject(ctx, s.bucket, s.prefix+name, content, size, options); err != nil {
		return fmt.Errorf("upload %q: %w", name, err)
	}
	return nil
}

// Replace uploads parts itself, because the library drops the condition from the request that completes an upload.
func (s *s3Store) Replace(ctx context.Context, replaced Object, content io.Reader) (err error) {
	var part bytes.Buffer
	readPart := func() error {
		part.Reset()
		_, err := part.ReadFrom(io.LimitReader(content, uploadPartBytes))
		return err
	}
	if err := readPart(); err != nil {
		return err
	}
	key := s.prefix + replaced.Name
	if part.Len() < uploadPartBytes {
		return s.commitIfUnchanged(ctx, replaced, func(client minio.Core, options minio.PutObjectOptions) error {
			options.DisableMultipart, options.SendContentMd5 = true, true
			_, err := client.Client.PutObject(ctx, s.bucket, key, bytes.NewReader(part.Bytes()), int64(part.Len()), options)
			return err
		})
	}
	if err := CheckReplaceable(ctx, s, replaced); err != nil { // It also finds the bucket's region.
		return err
	}
	client := s.loadClients().writer
	uploadID, err := client.NewMultipartUpload(ctx, s.bucket, key, minio.PutObjectOptions{})
	if err != nil {
		return fmt.Errorf("upload %q: %w", replaced.Name, err)
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			_ = client.AbortMultipartUpload(ctx, s.bucket, key, uploadID)
		}
	}()
	var parts []minio.CompletePart
	for part.Len() > 0 {
		checksum := md5.Sum(part.Bytes())
		uploaded, err := client.PutObjectPart(ctx, s.bucket, key, uploadID, len(parts)+1,
			bytes.NewReader(part.Bytes()), int64(part.Len()),
			minio.PutObjectPartOptions{Md5Base64: base64.StdEncoding.EncodeToString(checksum[:])})
		if err != nil {
			return fmt.Errorf("upload %q: %w", replaced.Name, err)
		}
		parts = append(parts, minio.CompletePart{PartNumber: len(parts) + 1, ETag: uploaded.ETag})
		if err := readPart(); err != nil {
			return err
		}
	}
	return s.commitIfUnchanged(ctx, replaced, func(client minio.Core, options minio.PutObjectOptions) error {
		_, err := client.CompleteMultipartUpload(ctx, s.bucket, key, uploadID, parts, options)
		return err
	})
}

// commitIfUnchanged also compares the revision itself, because some servers ignore or refuse the condition.
func (s *s3Store) commitIfUnchanged(
	ctx context.Context, replaced Object, commit func(minio.Core, minio.PutObjectOptions) error,
) error {
	if err := CheckReplaceable(ctx, s, replaced); err != nil {
		return err
	}
	var condition minio.PutObjectOptions
	if replaced.Revision == "" {
		condition.SetMatchETagExcept("*")
	} else {
		condition.SetMatchETag(replaced.Revision)
	}
	err := commit(s.loadClients().writer, condition)
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented {
		if err := CheckReplaceable(ctx, s, replaced); err != nil {
			return err
		}
		err = commit(s.loadClients().writer, minio.PutObjectOptions{})
	}
	switch response := minio.ToErrorResponse(err); {
	case err == nil:
		return nil
	case response.Code == minio.PreconditionFailed, response.Code == minio.NoSuchKey, response.Code == "ConditionalRequestConflict":
		return newChangedError(replaced)
	}
	return fmt.Errorf("upload %q: %w", replaced.Name, err)
}

func (s *s3Store) Delete(ctx context.Context, name string) error {
	return s.loadClients().writer.RemoveObject(ctx, s.bucket, s.prefix+name, minio.RemoveObjectOptions{})
}
