#include "textflag.h"

// Sets a byte of result to zero if a start code begins at its index after offset. It uses only SSE2.
#define COMBINE(offset, result) \
	MOVOU offset+2(SI)(AX*1), result \
	MOVOU offset+1(SI)(AX*1), X4     \
	MOVOU offset(SI)(AX*1), X5       \
	PXOR  X6, result                 \
	POR   X4, X5                     \
	POR   X5, result

// func findStartCode(data []byte, start, end int) int
TEXT ·findStartCode(SB), NOSPLIT, $0-48
	MOVQ data_base+0(FP), SI
	MOVQ start+24(FP), AX
	MOVQ end+32(FP), DX
	MOVQ $0x0101010101010101, BX
	MOVQ BX, X6
	PUNPCKLQDQ X6, X6
	PXOR X7, X7

loop:
	CMPQ AX, DX
	JGE  done
	COMBINE(0, X0)
	COMBINE(16, X1)
	PMINUB   X0, X1
	PCMPEQB  X7, X1
	PMOVMSKB X1, BX
	ADDQ     $32, AX
	TESTL    BX, BX
	JZ       loop

	// If the first 16 bytes have no match, BX has those of the second.
	PCMPEQB  X7, X0
	PMOVMSKB X0, CX
	SHLL     $16, BX
	ORL      CX, BX
	BSFL     BX, BX
	LEAQ     -32(AX)(BX*1), AX

done:
	MOVQ AX, ret+40(FP)
	RET
