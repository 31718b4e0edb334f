package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/profile"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/archive"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// contentFlags holds the flags of the two roles that handle titles: gateway and worker.
type contentFlags struct {
	node            node.Config
	encoder         profile.Settings
	archive         archive.Config
	segmentKeysFile string
	schedulers      []string
	stores          []string
	usesCoordinator bool
	// segmentKeys is set by openStore if segmentKeysFile is given.
	segmentKeys *keyring.Keyring
}

func (f *contentFlags) addFlags(flags *pflag.FlagSet) {
	f.node.AddFlags(flags)
	f.encoder.AddFlags(flags)
	flags.StringVar(&f.archive.Location, "source", "", "directory or s3:// URL of the titles")
	flags.StringVar(&f.archive.ManifestLocation, "manifests", "", "directory or s3:// URL of chunk manifests outside the source")
	cobra.CheckErr(cobra.MarkFlagDirname(flags, "manifests"))
	flags.BoolVar(&f.archive.ShouldUseChangeTime, "source-ctime", false,
		"give a plain file a new version whenever its change time moves, by chmod too")
	flags.StringSliceVar(&f.schedulers, "schedulers", nil, "addresses of all schedulers")
	flags.StringSliceVar(&f.stores, "stores", nil, "addresses of the store nodes")
	flags.StringVar(&f.segmentKeysFile, "segment-keys", "", "file of the keys that seal the segments of encrypted titles")
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "segment-keys"))
}

func (f *contentFlags) validate() error {
	switch {
	case len(f.schedulers) == 0:
		return errors.New("--schedulers lists no address")
	case len(f.stores) == 0:
		return errors.New("--stores lists no address")
	}
	if err := f.encoder.Validate(); err != nil {
		return err
	}
	return validateSource(f.encoder.Name, f.archive.Location, "--source")
}

// validateSource checks that location, given as parameter, suits the encoder.
func validateSource(encoderName, location, parameter string) error {
	switch {
	case encoderName == profile.NameFake && location != "":
		return fmt.Errorf("%s is %q, but --encoder fake serves only synthetic titles", parameter, location)
	case encoderName == profile.NameFFmpeg && location == "":
		return fmt.Errorf("%s is missing: give a directory or an s3:// URL, or use --encoder fake", parameter)
	}
	return nil
}

func (f *contentFlags) openCatalog(self *node.Node) (source.Catalog, error) {
	if f.encoder.Name == profile.NameFake {
		return fake.Catalog{GOPs: f.encoder.FakeGOPs, HasOriginals: f.encoder.FakeOriginals}, nil
	}
	go func() { // It blocks on a hung file system.
		if err := objectstore.CheckLocation(f.archive.Location); err != nil {
			self.Logger.Error("--source counts as not mounted until it appears", "error", err)
		}
	}()
	f.archive.Metrics = self.Metrics
	return archive.Open(f.archive)
}

func (f *contentFlags) openStore(self *node.Node) (*storeclient.Client, error) {
	config := storeclient.Config{
		Addresses: f.stores, Transport: self.Transport, Logger: self.Logger, UsesCoordinator: f.usesCoordinator,
	}
	if f.segmentKeysFile != "" {
		keys, err := keyring.Load(f.segmentKeysFile)
		if err != nil {
			return nil, fmt.Errorf("--segment-keys: %w", err)
		}
		f.segmentKeys, config.Sealer = keys, keys
	}
	return storeclient.New(config)
}
