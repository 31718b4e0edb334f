package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"path"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/purge"
)

// titleLookup reports whether a title or a directory has the ID id.
type titleLookup func(id string) (bool, error)

// titleParser converts arguments that are paths within the source, or IDs, to IDs. An argument such
// as clip~2024.mp4 is ambiguous: it is a path, and also the ID of the path "clip 24.mp4".
type titleParser struct {
	areIDs bool
}

func (p *titleParser) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&p.areIDs, "ids", false, "titles are given by ID, not by path")
}

// parseTitles returns the distinct IDs of arguments, in order.
func (p *titleParser) parseTitles(arguments []string, lookUp titleLookup) (ids []string, err error) {
	isListed := map[string]bool{}
	for _, argument := range arguments {
		id, err := p.parseTitle(argument, lookUp)
		if err != nil {
			return nil, err
		}
		if !isListed[id] {
			ids, isListed[id] = append(ids, id), true
		}
	}
	return ids, nil
}

// parseTitle refuses an ambiguous argument, unless lookUp finds exactly one of its two titles.
func (p *titleParser) parseTitle(argument string, lookUp titleLookup) (string, error) {
	argument = strings.Trim(argument, "\r\ufeff") // From a list that was saved on Windows.
	decodedPath, err := segment.DecodeTitleID(argument)
	if p.areIDs {
		return argument, err
	}
	pathID := segment.EncodeTitleID(path.Clean(argument))
	if _, err := segment.DecodeTitleID(pathID); err != nil || path.Base(argument) == ".." {
		return "", fmt.Errorf("%.80q is no title ID, and does not name a path within the source", argument)
	}
	if err != nil || pathID == argument {
		return pathID, nil
	}
	isPath, pathErr := lookUp(pathID)
	isID, idErr := lookUp(argument)
	if err := cmp.Or(pathErr, idErr); err != nil || isPath == isID {
		return "", errors.Join(fmt.Errorf("%q is a path, and also the ID of %q: write ./%[1]s for the path, or add --ids",
			argument, decodedPath), err)
	} else if isID {
		return argument, nil
	}
	return pathID, nil
}

func newSourceLookup(ctx context.Context, gateway *client.Client) titleLookup {
	listingID := rand.Text()
	return func(id string) (bool, error) {
		name, _ := segment.DecodeTitleID(id) // parseTitle has validated it.
		for _, options := range []client.ListOptions{{Name: name}, {Directory: name, Limit: 1, ListingID: listingID}} {
			page, err := gateway.ListTitles(ctx, options)
			if err != nil || len(page.Titles)+len(page.Directories) > 0 {
				return err == nil, err
			}
		}
		return false, nil
	}
}

func newStoreLookup(ctx context.Context, store *admin.Client) titleLookup {
	return func(id string) (bool, error) {
		stored, err := new(purge.Selection).ExpandIDs(ctx, store, []string{id})
		return len(stored) > 0, err
	}
}

// newClusterLookup searches the store and the source, because a title can be absent from either.
func newClusterLookup(command *cobra.Command, store *admin.Client) titleLookup {
	return func(id string) (bool, error) {
		if isStored, err := newStoreLookup(command.Context(), store)(id); isStored || err != nil {
			return isStored, err
		}
		return newLocalSourceLookup(command)(id)
	}
}

// newLocalSourceLookup is for a command of withStoreClient, of whose flags only --data-dir locates a gateway.
func newLocalSourceLookup(command *cobra.Command) titleLookup {
	return func(id string) (bool, error) {
		if addresses, _ := command.Flags().GetStringSlice("stores"); len(addresses) > 0 {
			return false, errors.New("with --stores, the source cannot be searched")
		}
		options := gatewayClientOptions{dataDirectory: cmp.Or(command.Flag("data-dir").Value.String(), defaultDataDirectory)}
		gateway, err := options.newClient()
		if err != nil {
			return false, err
		}
		return newSourceLookup(command.Context(), gateway)(id)
	}
}
