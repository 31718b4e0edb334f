package token

import (
	"encoding/json"
	"errors"
	"slices"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

// keyType holds the "kty" and "crv" of a JWK.
type keyType struct{ family, curve string }

// algorithmByKeyType has each of providerAlgorithms.
var algorithmByKeyType = map[keyType]string{
	{"RSA", ""}: "RS256", {"EC", "P-256"}: "ES256", {"EC", "P-384"}: "ES384", {"EC", "P-521"}: "ES512", {"OKP", "Ed25519"}: "EdDSA",
}

// signingKey is an entry of a key set that can verify tokens.
type signingKey struct {
	id, algorithm string
	publicKey     jwt.VerificationKey
}

// parseKeySet returns the usable entries of a JWKS, which can be none. RFC 7517, section 5, has a reader skip the others.
// It fails for other JSON, which a provider can send in an outage.
func parseKeySet(body []byte) (keys []signingKey, _ error) {
	var document map[string]json.RawMessage
	var entries []json.RawMessage
	if json.Unmarshal(body, &document) != nil || json.Unmarshal(document["keys"], &entries) != nil || entries == nil {
		return nil, errors.New(`the response has no "keys" array: expected the provider's jwks_uri`)
	}
	for _, entry := range entries {
		if key, isUsable := parseSigningKey(entry); isUsable {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// parseSigningKey reads only the members that verification needs, so that a certificate or its thumbprint cannot fail it.
func parseSigningKey(entry []byte) (_ signingKey, isUsable bool) {
	var key signingKey
	var public jwkset.JWKMarshal
	var use string
	var operations []string
	err := decodeExactMembers(entry, map[string]any{
		"kid": &key.id, "alg": &key.algorithm, "use": &use, "key_ops": &operations,
		"kty": &public.KTY, "crv": &public.CRV, "x": &public.X, "y": &public.Y, "n": &public.N, "e": &public.E,
	})
	if public.KTY == jwkset.KtyRSA {
		public.CRV = ""
	}
	algorithm, isSupported := algorithmByKeyType[keyType{string(public.KTY), string(public.CRV)}]
	// Some providers publish the operation of the private key.
	isForSignatures := (use == "" || use == "sig") &&
		(len(operations) == 0 || slices.Contains(operations, "verify") || slices.Contains(operations, "sign"))
	if err != nil || !isSupported || !isForSignatures || key.algorithm != "" && key.algorithm != algorithm {
		return signingKey{}, false
	}
	parsed, err := jwkset.NewJWKFromMarshal(public, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{SkipAll: true})
	key.algorithm, key.publicKey = algorithm, parsed.Key()
	return key, err == nil
}

// selectKeys returns every key that the header of parsed can name. RFC 7517, section 4.5, lets keys share an ID.
func selectKeys(keys []signingKey, parsed *jwt.Token) (selected jwt.VerificationKeySet) {
	id, hasID := parsed.Header["kid"]
	for _, key := range keys {
		if key.algorithm == parsed.Method.Alg() && (!hasID || id == key.id) {
			selected.Keys = append(selected.Keys, key.publicKey)
		}
	}
	return selected
}
