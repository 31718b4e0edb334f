package mounts

import (
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"
)

// maxLinkCount is the kernel's limit for one path.
const maxLinkCount = 40

// rootLifetime bounds the time for which ResolveName misses a changed link in a location.
const rootLifetime = time.Second

type resolvedRoot struct {
	path       string
	resolvedAt time.Time
}

// MakeAbsolute is filepath.Abs without access to a file system, and without removal of "..", which can follow a link.
func MakeAbsolute(location string) string {
	if path.IsAbs(location) {
		return location
	}
	workingDirectory, _ := syscall.Getwd()
	return workingDirectory + "/" + location
}

// Resolution is the result of Table.ResolvePath.
type Resolution struct {
	// Position is that of the file, or where it would be if it does not exist.
	Position
	// Root is the path of the location without symbolic links.
	Root   string
	Exists bool
}

// ResolvePath follows the absolute path location and then name, whose links must stay within location. It calls
// visit before each access to a path, and fails only with an error of visit.
func (t *Table) ResolvePath(location, name string, visit func(Position) error) (Resolution, error) {
	root, exists, err := t.followElements("/", location, false, visit)
	if !exists {
		return Resolution{Position: t.locatePath(path.Join(root, name)), Root: root}, err
	}
	t.roots.Store(location, resolvedRoot{root, time.Now()})
	return t.resolveWithin(root, name, visit)
}

// ResolveName is ResolvePath, but follows location only once in rootLifetime.
func (t *Table) ResolveName(location, name string, visit func(Position) error) (Resolution, error) {
	if value, isCached := t.roots.Load(location); isCached {
		if root := value.(resolvedRoot); time.Since(root.resolvedAt).Abs() < rootLifetime {
			return t.resolveWithin(root.path, name, visit)
		}
	}
	return t.ResolvePath(location, name, visit)
}

func (t *Table) resolveWithin(root, name string, visit func(Position) error) (Resolution, error) {
	resolved, exists, err := t.followElements(root, name, true, visit)
	return Resolution{Position: t.locatePath(resolved), Root: root, Exists: exists}, err
}

func (t *Table) followElements(
	base, name string, isConfined bool, visit func(Position) error,
) (current string, exists bool, _ error) {
	current, elements := base, strings.Split(name, "/")
	var position Position
	var lookup pathLookup
	defer lookup.closeBase()
	for linkCount := 0; len(elements) > 0; {
		element, parent := elements[0], current
		if elements = elements[1:]; element == ".." && isConfined && current == base {
			return current, false, nil
		}
		if current = path.Join(current, element); element == "" || element == "." || element == ".." {
			continue
		}
		// The cost of locatePath is quadratic in the depth, so an element inherits the mount of its parent.
		if position.Path == parent && t.entryByPoint[current] == nil {
			position.Path = current
		} else {
			position = t.locatePath(current)
		}
		if err := visit(position); err != nil {
			return current, false, err
		}
		isLink, err := lookup.isSymlink(current)
		if err != nil {
			return path.Join(append([]string{current}, elements...)...), false, nil
		} else if !isLink {
			continue
		}
		target, err := os.Readlink(current)
		if linkCount++; err != nil || linkCount > maxLinkCount || isConfined && path.IsAbs(target) {
			return current, false, nil
		}
		if current, elements = parent, slices.Concat(strings.Split(target, "/"), elements); path.IsAbs(target) {
			current = "/"
		}
	}
	return current, true, nil
}
