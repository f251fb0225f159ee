package incident

import "testing"

func TestATableOfEffectsIsNeverTakenForAListOfRoots(t *testing.T) {
	for table, refused := range map[string]bool{
		"id,root,epoch\nx,run,1\n":                         true,
		"root,Attempt ID\nrun,x\n":                         true,
		"root;outcome\nrun;unknown\n":                      true,
		"root,service\nrun,crm\n":                          true,
		"root,epoch,time\nrun,1,x\n":                       true,
		"root,epoch,state,carriers,services\nr,1,live,1,a": false,
		"id,note\nrun,x\n":                                 false,
		"root,note\nrun,x\n":                               false,
		"service\nrun\n":                                   false,
	} {
		if rows, _, err := ParseRows("list", []byte(table)); rows != nil || (err != nil) != refused {
			t.Errorf("%q gave %v and %v", table, rows, err)
		}
	}
}
