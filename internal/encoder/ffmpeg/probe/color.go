package probe

// GetSDRMatrix returns ColorSpace or, if the source states none, the usual one for SDR video of its size.
func (v *Video) GetSDRMatrix() string {
	switch {
	case v.ColorSpace != "" && v.ColorSpace != "unknown":
		return v.ColorSpace
	case v.IsStandardDefinition():
		return "smpte170m"
	default:
		return "bt709"
	}
}

// IsStandardDefinition reports whether video of this size without a colour description uses the matrix of BT.601.
func (v *Video) IsStandardDefinition() bool {
	return min(v.Width, v.Height) <= 576 && max(v.Width, v.Height) < 1280
}
