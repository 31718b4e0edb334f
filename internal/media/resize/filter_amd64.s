#include "go_asm.h"
#include "textflag.h"

// VPMULHRSW by Y14 divides by weightSum, with rounding.
#define LOAD_DIVISOR MOVL $(32768/const_weightSum), AX; VMOVD AX, X14; VPBROADCASTW X14, Y14

TEXT ·filterRows(SB), NOSPLIT, $0-48
	LOAD_DIVISOR
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), DX
	MOVQ sourceRows+24(FP), SI
	MOVQ weights+32(FP), BX
	MOVQ pairCount+40(FP), R10
	ADDQ R10, R10
	SUBQ $32, DX               // The offset of the last vector, which can overlap the previous one.
	XORQ AX, AX

vector:
	CMPQ    AX, DX
	CMOVQGT DX, AX
	VPXOR   Y0, Y0, Y0
	VPXOR   Y1, Y1, Y1
	XORQ    CX, CX

pair:
	MOVQ         (SI)(CX*8), R8
	MOVQ         8(SI)(CX*8), R9
	VPBROADCASTW (BX)(CX*1), Y5
	VMOVDQU      (R8)(AX*1), Y2
	VMOVDQU      (R9)(AX*1), Y3
	VPUNPCKLBW   Y3, Y2, Y4
	VPUNPCKHBW   Y3, Y2, Y2
	VPMADDUBSW   Y5, Y4, Y4
	VPMADDUBSW   Y5, Y2, Y2
	VPADDW       Y4, Y0, Y0
	VPADDW       Y2, Y1, Y1
	ADDQ         $2, CX
	CMPQ         CX, R10
	JLT          pair

	VPMULHRSW Y14, Y0, Y0
	VPMULHRSW Y14, Y1, Y1
	VPACKUSWB Y1, Y0, Y0
	VMOVDQU   Y0, (DI)(AX*1)
	CMPQ      AX, DX
	LEAQ      32(AX), AX
	JLT       vector
	VZEROUPPER
	RET

TEXT ·filterColumns(SB), NOSPLIT, $0-96
	LOAD_DIVISOR
	MOVQ output_base+0(FP), DI
	MOVQ blocks_base+48(FP), BX
	MOVQ blocks_len+56(FP), DX
	MOVQ upcoming+80(FP), R12
	MOVQ prefetchStep+88(FP), R13

block:
	VMOVDQU block_shuffles(BX), Y6
	VMOVDQU block_shuffles+32(BX), Y7
	MOVL    block_sourceOffsets(BX), R8
	MOVL    block_sourceOffsets+4(BX), R9
	MOVL    block_sourceOffsets+8(BX), R10
	MOVL    block_sourceOffsets+12(BX), R11
	LEAQ    block_weights(BX), AX
	MOVQ    paddedRow_base+24(FP), SI
	MOVQ    groupCount+72(FP), CX
	VPXOR   Y0, Y0, Y0
	VPXOR   Y1, Y1, Y1

group:
	PREFETCHT1  (R12)
	ADDQ        R13, R12
	VMOVDQU     (SI)(R8*1), X2
	VINSERTI128 $1, (SI)(R9*1), Y2, Y2
	VMOVDQU     (SI)(R10*1), X3
	VINSERTI128 $1, (SI)(R11*1), Y3, Y3
	VPSHUFB     Y6, Y2, Y2
	VPSHUFB     Y7, Y3, Y3
	VPMADDUBSW  (AX), Y2, Y2
	VPMADDUBSW  32(AX), Y3, Y3
	VPADDW      Y2, Y0, Y0
	VPADDW      Y3, Y1, Y1
	ADDQ        $4, SI
	ADDQ        $64, AX
	DECQ        CX
	JNZ         group

	VPHADDW   Y1, Y0, Y0
	VPMULHRSW Y14, Y0, Y0
	VPACKUSWB Y0, Y0, Y0
	VPERMQ    $8, Y0, Y0
	MOVL      block_outputOffset(BX), AX
	VMOVDQU   X0, (DI)(AX*1)
	PREFETCHT1 2048(DI)(AX*1)
	ADDQ      $block__size, BX
	DECQ      DX
	JNZ       block
	VZEROUPPER
	RET
