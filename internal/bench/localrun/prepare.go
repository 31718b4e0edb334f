package localrun

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const copyConcurrency = 64

// Preparations lists the values of Config.Preparation. "copy" indexes one title of each content, and stores the result for all.
var Preparations = []string{"copy", "index", "probe", "none"}

func (b *benchmark) prepareTitles(ctx context.Context) error {
	switch titles := b.trace.Titles; b.Preparation {
	case "probe":
		return forEachTitle(ctx, titles, b.CoreCounts[launcher.RoleWorker]+1, func(ctx context.Context, id string) error {
			_, err := b.gateways.ListClients()[0].GetTitle(ctx, id)
			return err
		})
	case "index":
		return b.indexTitles(ctx, titles)
	case "copy":
		var group errgroup.Group
		for index := range b.clips {
			copies := slices.DeleteFunc(slices.Clone(titles), func(title *trace.Title) bool {
				return !strings.Contains(title.ID, b.formatPlainName(index))
			})
			if len(copies) > 0 {
				group.Go(func() error { return b.indexCopies(ctx, copies) })
			}
		}
		return group.Wait()
	}
	return nil
}

// indexCopies indexes the first of titles, which have one content, and stores the result for the others.
func (b *benchmark) indexCopies(ctx context.Context, titles []*trace.Title) error {
	if err := b.indexTitles(ctx, titles[:1]); err != nil {
		return err
	} else if err := b.copyIndex(ctx, titles[0].ID, titles[1:], nil); err != nil {
		return err
	}
	last, err := b.gateways.ListClients()[0].GetTitle(ctx, titles[len(titles)-1].ID)
	if err == nil && (!last.IsIndexed || last.Original == nil && !b.playsEncodes()) {
		err = fmt.Errorf("title %s is not indexed or has no original", last.Name)
	}
	return err
}

func forEachTitle(ctx context.Context, titles []*trace.Title, concurrency int, visit func(context.Context, string) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, title := range titles {
		group.Go(func() error { return visit(ctx, title.ID) })
	}
	return group.Wait()
}

func (b *benchmark) indexTitles(ctx context.Context, titles []*trace.Title) error {
	arguments := []string{"index", "--gateway", b.gateways.ListClients()[0].BaseURL, "--ids"}
	for _, title := range titles {
		arguments = append(arguments, title.ID)
	}
	_, err := b.runProgram(ctx, b.Program, arguments...)
	return err
}

func (b *benchmark) openStore() (*storeclient.Client, error) {
	security := rpc.Security{IsInsecure: !b.IsSecure}
	if b.IsSecure {
		security.TLSDirectory = b.getPath(certificateDirectory)
	}
	transport, transportErr := security.NewTransport()
	keys, keysErr := keyring.Load(b.getPath("segment.keys"))
	if err := cmp.Or(transportErr, keysErr); err != nil {
		return nil, err
	}
	return storeclient.New(storeclient.Config{Addresses: b.storeAddresses, Transport: transport, Sealer: keys})
}

// copyIndex stores those objects of the title indexedID that groups needs under the current version of each of titles.
func (b *benchmark) copyIndex(ctx context.Context, indexedID string, titles []*trace.Title, groups digestGroups) error {
	store, err := b.openStore()
	if err != nil {
		return err
	}
	defer store.Close()
	entries, listErr := store.ListEntries(ctx, indexedID)
	catalog, err := archive.Open(archive.Config{Location: b.source})
	objects, manifests := make([]storeclient.Object, len(entries)), make([]*segment.Manifest, len(entries))
	var generation segment.Generation
	for index := 0; index < len(entries) && err == nil; index++ {
		if objects[index], err = store.Read(ctx, entries[index]); err == nil && entries[index].Key.Track == segment.TrackManifest {
			if manifests[index], err = segment.DecodeManifest(objects[index].Data); err == nil {
				generation = manifests[index].Origin.Generation
			}
		}
	}
	if err := cmp.Or(listErr, err); err != nil {
		return err
	}
	return forEachTitle(ctx, titles, copyConcurrency, func(ctx context.Context, id string) error {
		name, _ := segment.DecodeTitleID(id)
		revision, err := catalog.GetRevision(ctx, name)
		title := segment.NewTitleRef(id, revision, (&profile.Settings{Name: profile.NameFFmpeg}).Profile(), generation)
		for index := 0; index < len(entries) && err == nil; index++ {
			entry := entries[index]
			if !groups.isNeeded(id, entry.Key) {
				continue
			}
			content := storeclient.Content{Data: objects[index].Data, IsSealed: entry.IsSealed, Provenance: entry.Provenance}
			if manifests[index] != nil {
				content.Data, _ = segment.EncodeManifest(moveManifest(*manifests[index], name, revision)) // It has been decoded.
			}
			_, _, err = store.PublishContent(ctx, title.Key(entry.Key.Track, entry.Key.Index), content)
		}
		return err
	})
}

// moveManifest gives manifest the origin of the title name.
func moveManifest(manifest segment.Manifest, name, revision string) *segment.Manifest {
	origin := &manifest.Origin
	origin.Revision, origin.EndChunks = revision, slices.Clone(origin.EndChunks)
	for index, chunkName := range origin.EndChunks {
		origin.EndChunks[index] = path.Join(strings.TrimSuffix(name, Formats["chunks"]), path.Base(chunkName))
	}
	return &manifest
}
