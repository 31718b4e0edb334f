package filereplace

import (
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	aclAttribute = "system.posix_acl_access"
	maxACLBytes  = 8 << 10
)

// CopyAccessToDirectory gives directory the owner and group of file, and lets all who can read file search it.
// A group that can write file can write directory too.
// An account that may not do so gets the error from CopyAccess for the first file in directory.
func CopyAccessToDirectory(directory, file *os.File) error {
	info, err := file.Stat()
	if err != nil {
		return err
	}
	status, readBits := info.Sys().(*syscall.Stat_t), info.Mode().Perm()&0o044
	created, err := directory.Stat()
	if err != nil {
		return err
	}
	mode := 0o700 | readBits | readBits>>2 | info.Mode()&0o020 | created.Mode()&os.ModeSetgid
	if _, err := unix.Fgetxattr(int(file.Fd()), aclAttribute, nil); err == nil {
		mode |= 0o011 // The ACL of each file names its readers.
	}
	_, _, _ = directory.Chown(-1, int(status.Gid)), directory.Chown(int(status.Uid), -1), directory.Chmod(mode)
	return nil
}

// CopyAccess gives file the owner, group, mode and ACL of replaced. If this account may not
// set the owner or the group, it fails unless the mode keeps file readable for them.
func CopyAccess(file, replaced *os.File) error {
	expectedInfo, err := replaced.Stat()
	if err != nil {
		return err
	}
	expected, mode := expectedInfo.Sys().(*syscall.Stat_t), expectedInfo.Mode().Perm()
	// Some file systems have no owners, modes or ACLs, and any account may set only its own groups.
	_, _, _ = file.Chown(-1, int(expected.Gid)), file.Chown(int(expected.Uid), -1), file.Chmod(mode)
	acl := make([]byte, maxACLBytes)
	if count, err := unix.Fgetxattr(int(replaced.Fd()), aclAttribute, acl); err == nil {
		if err := unix.Fsetxattr(int(file.Fd()), aclAttribute, acl[:count], 0); err != nil {
			return fmt.Errorf("copy the ACL of the replaced file: %w", err)
		}
	}
	actualInfo, err := file.Stat()
	if err != nil {
		return err
	}
	actual := actualInfo.Sys().(*syscall.Stat_t)
	isGroupReadable, isWorldReadable := mode&0o040 != 0, mode&0o004 != 0
	isOwnerKept, isGroupKept := actual.Uid == expected.Uid, actual.Gid == expected.Gid
	if isWorldReadable || isGroupReadable && isGroupKept || !isGroupReadable && isOwnerKept {
		return nil
	}
	return fmt.Errorf("this account cannot keep user %d and group %d of the replaced file, which would lock them out: "+
		"run the command as that user or as root", expected.Uid, expected.Gid)
}
