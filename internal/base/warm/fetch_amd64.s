//go:build !purego

#include "textflag.h"

// func fetch(spans *uintptr, count int)
TEXT ·fetch(SB), NOSPLIT, $0-16
	MOVQ spans+0(FP), SI
	MOVQ count+8(FP), CX

span:
	MOVQ (SI), AX
	MOVQ AX, BX
	ANDQ $63, BX

line:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	DECQ       BX
	JNZ        line
	ADDQ       $8, SI
	DECQ       CX
	JNZ        span
	RET
