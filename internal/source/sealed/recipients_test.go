package sealed

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source/objectstore"
)

func generateIdentities(t *testing.T, count int, isPostQuantum bool) (identities []Identity, recipients []age.Recipient) {
	t.Helper()
	for range count {
		secretKey, _, err := GenerateIdentity(isPostQuantum)
		require.NoError(t, err)
		identity, err := ParseIdentity(secretKey)
		require.NoError(t, err)
		identities, recipients = append(identities, identity), append(recipients, identity.Recipient)
	}
	return identities, recipients
}

func TestRekeyKeepsTheRecipientsOfAManifestWithoutFingerprints(t *testing.T) {
	const name, text = "film.playhead", "{}"
	for _, isPostQuantum := range []bool{false, true} {
		identities, recipients := generateIdentities(t, 4, isPostQuantum)
		// The manifest already has the recipient at index 1, but not that at index 2.
		for _, addedIndex := range []int{1, 2} {
			store, err := objectstore.OpenStrict(t.TempDir())
			require.NoError(t, err)
			writer := Writer{Store: store, Recipients: recipients[:2]}
			require.NoError(t, writer.WriteAgeFile(t.Context(), objectstore.Object{Name: name}, strings.NewReader(text)))
			original, err := StatTitle(t.Context(), store, name)
			require.NoError(t, err)

			rekeyer := Rekeyer{Current: identities[0], Recipients: []age.Recipient{recipients[0], recipients[addedIndex]}}
			for _, expected := range []bool{true, false} {
				_, isRewritten, err := rekeyer.rekeyManifest(t.Context(), store, name)
				require.NoError(t, err)
				require.Equal(t, expected, isRewritten)
			}
			file, err := ReadManifestFile(t.Context(), store, name)
			require.NoError(t, err)
			require.Equal(t, original.Revision, file.Object.Revision)
			for _, identity := range identities[:addedIndex+1] {
				reader, err := age.Decrypt(bytes.NewReader(file.stored), identity.secret)
				require.NoError(t, err)
				plaintext, err := io.ReadAll(reader)
				require.NoError(t, err)
				require.Equal(t, text, string(plaintext))
			}

			rekeyer.Current, rekeyer.OtherIdentities, rekeyer.Recipients[0] = identities[3], identities[:1], recipients[3]
			for _, expected := range []bool{true, false} {
				_, isRewritten, err := rekeyer.rekeyManifest(t.Context(), store, name)
				require.NoError(t, err)
				require.Equal(t, expected, isRewritten)
			}
			file, err = ReadManifestFile(t.Context(), store, name)
			require.NoError(t, err)
			require.Equal(t, original.Revision, file.Object.Revision)
			for index, expected := range []bool{false, true, addedIndex == 2, true} {
				_, _, err := file.decrypt(t.Context(), identities[index:index+1])
				require.Equal(t, expected, err == nil, "identity %d", index)
			}
		}
	}
}

func TestWriterRejectsAHeaderThatExceedsTheLimitOfReaders(t *testing.T) {
	store, err := objectstore.OpenStrict(t.TempDir())
	require.NoError(t, err)
	_, recipients := generateIdentities(t, 43, true)
	writer := Writer{Store: store, Recipients: recipients}
	err = writer.WriteAgeFile(t.Context(), objectstore.Object{Name: "film.age"}, strings.NewReader("film"))
	require.ErrorContains(t, err, "too many recipients")
}

func TestRotationAcceptsTwoEscrowKeysOfWhichOneWasRepeated(t *testing.T) {
	const name = "film.playhead"
	store, err := objectstore.OpenStrict(t.TempDir())
	require.NoError(t, err)
	identities, recipients := generateIdentities(t, 4, false)
	writer := Writer{Store: store, Recipients: recipients[:3]}
	require.NoError(t, writer.WriteAgeFile(t.Context(), objectstore.Object{Name: name}, strings.NewReader("{}")))
	for _, rekeyer := range []Rekeyer{
		{Current: identities[0], Recipients: recipients[:2]},
		{Current: identities[3], OtherIdentities: identities[:1], Recipients: recipients[1:]},
	} {
		_, isRewritten, err := rekeyer.rekeyManifest(t.Context(), store, name)
		require.NoError(t, err)
		require.True(t, isRewritten)
	}
}

func TestRotationWithAnotherRecipientKeepsAnEscrowKeyWithoutFingerprint(t *testing.T) {
	const name = "film.playhead"
	store, err := objectstore.OpenStrict(t.TempDir())
	require.NoError(t, err)
	identities, recipients := generateIdentities(t, 4, false)
	writer := Writer{Store: store, Recipients: recipients[:2]}
	require.NoError(t, writer.WriteAgeFile(t.Context(), objectstore.Object{Name: name}, strings.NewReader("{}")))
	rekeyer := Rekeyer{Current: identities[3], OtherIdentities: identities[:1], Recipients: recipients[2:]}
	_, _, err = rekeyer.rekeyManifest(t.Context(), store, name)
	require.NoError(t, err)
	file, err := ReadManifestFile(t.Context(), store, name)
	require.NoError(t, err)
	for index := range identities {
		_, _, err := file.decrypt(t.Context(), identities[index:index+1])
		require.Equal(t, index > 0, err == nil, "identity %d", index)
	}
}
