package gcmrange

import "encoding/binary"

// element is a member of the field of GHASH (NIST SP 800-38D, 6.3). The top bit of first is the coefficient of x^0.
type element struct{ first, second uint64 }

func decodeElement(block []byte) element {
	return element{binary.BigEndian.Uint64(block), binary.BigEndian.Uint64(block[8:])}
}

// encodeLengths returns the last block of the input of GHASH.
func encodeLengths(associatedBytes, ciphertextBytes int64) element {
	return element{uint64(associatedBytes) * 8, uint64(ciphertextBytes) * 8}
}

func (e element) encode() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, e.first), e.second)
}

func (e element) add(other element) element {
	return element{e.first ^ other.first, e.second ^ other.second}
}

// multiply runs in constant time.
func (e element) multiply(other element) (product element) {
	const reductionPolynomial = 0xE1 << 56
	for _, word := range [...]uint64{other.first, other.second} {
		for bit := 63; bit >= 0; bit-- {
			mask := -(word >> bit & 1)
			product = product.add(element{e.first & mask, e.second & mask})
			e = element{e.first>>1 ^ reductionPolynomial&-(e.second&1), e.second>>1 | e.first<<63}
		}
	}
	return product
}

func (e element) raise(exponent int64) element {
	power := element{first: 1 << 63}
	for ; exponent > 0; exponent, e = exponent/2, e.multiply(e) {
		if exponent%2 == 1 {
			power = power.multiply(e)
		}
	}
	return power
}
