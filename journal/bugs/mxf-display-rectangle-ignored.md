# IMX in MXF showed its blanking lines

**Found by** a tester (a model). ffmpeg's decode has the same fault.

**Fix.** The probe crops to the display rectangle of the picture descriptor, and applies the aspect ratio to that.

**Exception.** ffmpeg's muxer declares blanking lines for any video of 512 or 608 lines. With square pixels, such a declaration is ignored.

**Test.** `TestMXFShowsItsDisplayRectangle`.
