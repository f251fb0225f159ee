#include "textflag.h"

// func cloneHeir(file uintptr) (pid int)
TEXT ·cloneHeir(SB), NOSPLIT, $0-16
	MOVQ  file+0(FP), BX
	MOVQ  $0x100, DI     // CLONE_VM
	XORQ  SI, SI
	MOVQ  $56, AX        // clone
	SYSCALL
	TESTQ AX, AX
	JZ    heir
	MOVQ  AX, pid+8(FP)
	RET

heir:
	MOVQ BX, DI
	XORQ SI, SI
	MOVQ $33, AX  // dup2
	SYSCALL
	MOVQ $1, DI
	MOVQ $-1, SI
	XORQ DX, DX
	MOVQ $436, AX // close_range
	SYSCALL
	XORQ DI, DI
	XORQ SI, SI
	MOVQ $1, DX
	XORQ AX, AX   // read, to which nothing is ever written
	SYSCALL
	MOVQ $60, AX  // exit
	SYSCALL
	RET
