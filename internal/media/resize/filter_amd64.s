#include "go_asm.h"
#include "textflag.h"

TEXT ·filterRows(SB), NOSPLIT, $0-48
	MOVL $(32768/const_weightSum), AX // VPMULHRSW by this divides by weightSum, with rounding.
	VPBROADCASTW AX, Z14
	MOVQ output_base+0(FP), DI
	MOVQ output_len+8(FP), DX
	MOVQ sourceRows+24(FP), SI
	MOVQ weights+32(FP), BX
	MOVQ pairCount+40(FP), R10
	ADDQ R10, R10
	SUBQ $64, DX               // The offset of the last vector, which can overlap the previous one.
	XORQ AX, AX

vector:
	CMPQ    AX, DX
	CMOVQGT DX, AX
	VPXORD  Z0, Z0, Z0
	VPXORD  Z1, Z1, Z1
	XORQ    CX, CX

pair:
	MOVQ         (SI)(CX*8), R8
	MOVQ         8(SI)(CX*8), R9
	VPBROADCASTW (BX)(CX*1), Z5
	VMOVDQU64    (R8)(AX*1), Z2
	VMOVDQU64    (R9)(AX*1), Z3
	VPUNPCKLBW   Z3, Z2, Z4
	VPUNPCKHBW   Z3, Z2, Z2
	VPMADDUBSW   Z5, Z4, Z4
	VPMADDUBSW   Z5, Z2, Z2
	VPADDW       Z4, Z0, Z0
	VPADDW       Z2, Z1, Z1
	ADDQ         $2, CX
	CMPQ         CX, R10
	JLT          pair

	VPMULHRSW Z14, Z0, Z0
	VPMULHRSW Z14, Z1, Z1
	VPACKUSWB Z1, Z0, Z0
	VMOVDQU64 Z0, (DI)(AX*1)
	CMPQ      AX, DX
	LEAQ      64(AX), AX
	JLT       vector
	VZEROUPPER
	RET

TEXT ·filterColumns(SB), NOSPLIT, $0-96
	MOVL         $(const_weightSum/2), AX
	VPBROADCASTD AX, Z14
	VPXORD       Z13, Z13, Z13
	MOVQ         output_base+0(FP), DI
	MOVQ         paddedRow_base+24(FP), R8
	MOVQ         blocks_base+48(FP), BX
	MOVQ         blocks_len+56(FP), DX
	MOVQ         groupCount+72(FP), R9
	MOVQ         upcoming+80(FP), R12
	MOVQ         prefetchStep+88(FP), R13
	SHLQ         $6, R9

block:
	VMOVDQU64 block_indexes(BX), Z1
	MOVL      block_sourceOffset(BX), SI
	VMOVDQA64 Z14, Z0
	XORQ      CX, CX

group:
	PREFETCHT1 (R12)
	ADDQ       R13, R12
	VPERMB     (R8)(SI*1), Z1, Z2
	VPDPBUSD   block_weights(BX)(CX*1), Z2, Z0
	ADDQ       $4, SI
	ADDQ       $64, CX
	CMPQ       CX, R9
	JLT        group

	VPSRAD    $const_weightBitCount, Z0, Z0
	VPMAXSD   Z13, Z0, Z0
	VPMOVUSDB Z0, X0
	MOVL      block_outputOffset(BX), AX
	VMOVDQU   X0, (DI)(AX*1)
	ADDQ      $block__size, BX
	DECQ      DX
	JNZ       block
	VZEROUPPER
	RET
